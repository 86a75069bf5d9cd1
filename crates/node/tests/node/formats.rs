use floodwatch_model::verdict::Ruling;
use floodwatch_node::{Cursor, Message};
use proptest::prelude::*;

const CURSOR: &str = include_str!("../fixtures/cursor-v1.txt");
const NEWS: &[u8] = include_bytes!("../fixtures/news-v1.postcard");
const OTHERS: &[u8] = include_bytes!("../fixtures/others-v1.postcard");

#[test]
fn a_version_1_cursor_opens_but_no_part_of_it_that_ends_inside_an_entry() {
    let text = CURSOR.trim_end();
    let cursor: Cursor = text.parse().unwrap();
    assert_eq!([cursor.seq(&"east".parse().unwrap()), cursor.seq(&"north".parse().unwrap())], [12, 0]);
    for cut in (0..text.len()).map(|end| &text[..end]).filter(|cut| !cut.ends_with('~')) {
        assert!(cut.parse::<Cursor>().is_err(), "{cut}");
    }
}

#[test]
fn version_1_news_opens() {
    let message = postcard::from_bytes(NEWS).unwrap();
    let Message::News { ready: true, findings, views, .. } = &message else { panic!("{message:?}") };
    assert_eq!(
        (findings[0].ruling, findings[0].evidence.targets[0].to_string()),
        (Ruling::Attack, "192.0.2.0/24".into())
    );
    assert_eq!(views[0].roster, 12);
    assert_eq!(postcard::to_stdvec(&message).unwrap(), NEWS);
}

/// The ledger's own messages have their fixture in its crate. This one holds their wrapping.
#[test]
fn the_other_version_1_messages_open() {
    let messages: [Message; 3] = postcard::from_bytes(OTHERS).unwrap();
    let Message::News { findings, .. } = postcard::from_bytes(NEWS).unwrap() else { panic!("not news") };
    let no_history = Message::Ledger(floodwatch_ledger::Message::history(Vec::new()));
    assert_eq!(
        messages,
        [no_history, Message::Unrecorded(findings), Message::Relearn("ams".parse().unwrap())]
    );
    assert_eq!(postcard::to_stdvec(&messages).unwrap(), OTHERS);
}

proptest! {
    #[test]
    fn a_cursor_survives_its_text(seqs in prop::collection::vec(("[a-z0-9]([a-zA-Z0-9._-]{0,46}[a-z])?", any::<u64>()), 0..300)) {
        let cursor: Cursor = seqs.iter().map(|(name, seq)| (name.parse().unwrap(), *seq)).collect();
        prop_assert_eq!(cursor.to_string().parse(), Ok(cursor));
    }

    #[test]
    fn a_cursor_has_one_spelling(text in "(v1)?(~[a-c+é]{0,2}:[0-9+]{0,21}){0,4}~?|.*") {
        prop_assert!(text.parse::<Cursor>().ok().is_none_or(|cursor| cursor.to_string() == text));
    }
}

//! Carries an operator's comments over to a `cluster.toml` that a command has changed.

use std::collections::HashMap;

use anyhow::Result;
use toml_edit::{DocumentMut, Item, Table, Value};

/// Each stays with its key or table, and goes if that does.
pub fn with_comments_of(old: &str, new: &str) -> Result<String> {
    if !old.contains('#') {
        return Ok(new.into());
    }
    let (old, mut new): (DocumentMut, DocumentMut) = (old.parse()?, new.parse()?);
    carry(&old, &mut new);
    new.set_trailing(old.trailing().clone());
    Ok(new.to_string())
}

fn carry(old: &Table, new: &mut Table) {
    *new.decor_mut() = old.decor().clone();
    for (mut key, item) in new.iter_mut() {
        let Some((old_key, old_item)) = old.get_key_value(&key) else { continue };
        match (old_item, item) {
            (Item::Value(old), Item::Value(new)) => {
                *key.leaf_decor_mut() = old_key.leaf_decor().clone();
                if meaning(old) == meaning(new) {
                    // With those inside a list.
                    *new = old.clone();
                }
                *new.decor_mut() = old.decor().clone();
            }
            (Item::Table(old), Item::Table(new)) => carry(old, new),
            (Item::ArrayOfTables(old), Item::ArrayOfTables(new)) => {
                let old: HashMap<_, _> = old.iter().map(|table| (identity(table), table)).collect();
                new.iter_mut().for_each(|new| _ = old.get(&identity(new)).map(|old| carry(old, new)));
            }
            _ => {}
        }
    }
}

fn meaning(value: &Value) -> Option<toml::Value> {
    value.clone().decorated("", "").to_string().parse().ok()
}

/// What tells a table from the others of its list.
fn identity(table: &Table) -> Option<String> {
    let value = ["id", "vantage", "name", "prefixes"].iter().find_map(|key| table.get(key)?.as_value())?;
    meaning(value).map(|value| value.to_string())
}

#[test]
fn comments_stay_with_their_keys_and_tables_wherever_those_move() {
    let old = "# Head\nrevision = 1 # raised\nends = [\n  'a', # the first\n]\n\n# Gone\n[[server]]\nname = 's0'\n\n\
               # Rack 7\n[[server]]\n# Ask Alice\npeer = 'x'\nname = 's1'\n# Foot\n";
    let new = "revision = 2\nends = [\"a\"]\n\n[[server]]\nname = \"s1\"\npeer = \"y\"\n\n[[server]]\nname = \"s2\"\n";
    assert_eq!(
        with_comments_of(old, new).unwrap(),
        "# Head\nrevision = 2 # raised\nends = [\n  'a', # the first\n]\n\n# Rack 7\n[[server]]\nname = 's1'\n\
         # Ask Alice\npeer = \"y\"\n\n[[server]]\nname = \"s2\"\n# Foot\n"
    );
}

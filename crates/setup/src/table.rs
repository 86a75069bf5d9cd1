//! Reads a CSV file as spreadsheets and people write them. No row or column is dropped in silence.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use floodwatch_model::names::list;

/// Spreadsheets choose among these by locale.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Room for a title and notes above the header.
const HEADER_WITHIN_ROWS: usize = 20;

pub struct Column {
    pub name: &'static str,
    pub is_required: bool,
    /// If the column is missing, an unknown one with any of these words in its name was probably meant as it.
    pub mistaken_for: &'static [&'static str],
    /// Whether two fields would be one of its values with a comma between them, as `400` and `000` are.
    pub joins: Option<Joins>,
}

type Joins = fn(&str, &str) -> bool;

pub struct Row<const N: usize> {
    pub line: usize,
    /// In the order of the columns asked for, and empty where the file has none.
    pub fields: [String; N],
}

pub struct Table<const N: usize> {
    pub rows: Vec<Row<N>>,
    /// The names of the columns that were not read.
    pub ignored: Vec<String>,
}

/// The first of `columns` is a row's key, which `is_key` recognises. A field that `is_router` may be the rest of a guard.
pub fn read<const N: usize>(
    text: &str,
    columns: &[Column; N],
    is_key: fn(&str) -> bool,
    is_router: &dyn Fn(&str) -> bool,
) -> Result<Table<N>> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let required = || columns.iter().filter(|column| column.is_required).map(|column| column.name);
    for delimiter in DELIMITERS {
        // The last row is empty, unless an unclosed quote swallows it.
        let text = format!("{}\n{}", quotes_first(&text, delimiter as char), delimiter as char);
        let (mut records, mut above) = (records(&text, delimiter), Vec::new());
        let is_header =
            |record: &StringRecord| required().all(|name| record.iter().any(|f| plain(f) == name));
        for (line, record) in records.by_ref().take(HEADER_WITHIN_ROWS) {
            if is_header(&record) {
                let header = Header::new(&record, columns).with_context(|| format!("line {line}"))?;
                if let Some((row, _)) = above.iter().find(|(_, it)| header.is_row(it, columns, is_key)) {
                    bail!("line {row}: this row stands above the header: move line {line} to the top");
                }
                return header.read(&text, line, records, delimiter as char, is_key, is_router);
            }
            above.push((line, record));
        }
    }
    bail!(
        "no header row names the columns {}: add one, such as `{}`, and close any quote above it",
        list(required()),
        columns.iter().take(3).map(|column| column.name).collect::<Vec<_>>().join(",")
    )
}

/// People type a space after each comma, and the library takes a quote after a space for text.
fn quotes_first(text: &str, delimiter: char) -> String {
    let ends_field = |c| c == delimiter || c == '\n';
    let is_padding = |c: char| c.is_whitespace() && !ends_field(c);
    let (mut moved, mut is_quoted, mut has_text) = (String::new(), false, false);
    for c in text.chars() {
        if c == '"' && !has_text {
            if !is_quoted {
                moved.truncate(moved.trim_end_matches(is_padding).len());
            }
            is_quoted = !is_quoted;
        } else if !is_quoted {
            has_text = !ends_field(c) && (has_text || !is_padding(c));
        }
        moved.push(c);
    }
    moved
}

/// Each with the line on which it starts. The library's own count leaves out blank lines.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    builder.from_reader(text.as_bytes()).into_records().map(|record| {
        let record = record.expect("text in memory is UTF-8, and rows may have any length");
        let at = record.position().expect("a reader sets positions");
        let blank = text.bytes().skip(at.byte() as usize).take_while(|&byte| byte == b'\n').count();
        (at.line() as usize + blank, record)
    })
}

/// `Floor (pps)` is `floor_pps`.
fn plain(name: &str) -> String {
    let words = name.split(|c: char| !c.is_alphanumeric() && c != '#').filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_").to_lowercase()
}

struct Header<const N: usize> {
    places: [Option<usize>; N],
    joins: [Option<Joins>; N],
    /// Up to its last name.
    width: usize,
    /// With the empty ones after that, which a spreadsheet gives every row.
    fields: usize,
    ignored: Vec<String>,
    /// The column after the key, if it has no name. A heading that is merged over both is saved like that.
    rest_of_key: Option<usize>,
}

impl<const N: usize> Header<N> {
    fn new(names: &StringRecord, columns: &[Column; N]) -> Result<Self> {
        let (mut places, mut unknown) = ([None; N], Vec::new());
        for (place, name) in names.iter().enumerate() {
            match columns.iter().position(|column| column.name == plain(name)) {
                Some(column) => {
                    ensure!(
                        places[column].replace(place).is_none(),
                        "two columns are named {name}: rename one"
                    )
                }
                None if name.is_empty() || name.starts_with('#') => {}
                None => unknown.push(name.to_string()),
            }
        }
        for (column, _) in columns.iter().zip(places).filter(|(_, place)| place.is_none()) {
            let is_near =
                |name: &&String| plain(name).split('_').any(|word| column.mistaken_for.contains(&word));
            if let Some(name) = unknown.iter().find(is_near) {
                bail!(
                    "the column {name:?} would not be read: if it means {0}, name it {0}, and if not, name it {1:?}",
                    column.name,
                    format!("#{name}")
                );
            }
        }
        let width = (0..names.len()).rfind(|&place| !names[place].is_empty()).map_or(0, |last| last + 1);
        let joins = columns.each_ref().map(|column| column.joins);
        let rest_of_key = places[0].map(|key| key + 1).filter(|&next| names.get(next) == Some(""));
        Ok(Self { places, joins, width, fields: names.len(), ignored: unknown, rest_of_key })
    }

    /// Whether it is one of the table's, and no title.
    fn is_row(&self, record: &StringRecord, columns: &[Column; N], is_key: fn(&str) -> bool) -> bool {
        let field = |column: usize| self.places[column].and_then(|at| record.get(at)).unwrap_or_default();
        is_key(field(0)) && (0..N).all(|column| !columns[column].is_required || !field(column).is_empty())
    }

    /// A row may leave off its last fields, so the second half of a number can pass for the next one.
    fn spills(
        &self,
        column: usize,
        record: &StringRecord,
        all_are_as_long: bool,
        is_router: &dyn Fn(&str) -> bool,
    ) -> bool {
        let Some(place) = self.places[column] else { return false };
        let [whole, rest] = [place, place + 1].map(|place| record.get(place).unwrap_or_default());
        let is_read = self.places.contains(&Some(place + 1));
        match self.joins[column] {
            Some(joins) => {
                let is_thousands = rest.len() == 3 && is_digits(rest);
                joins(whole, rest)
                    && (!is_read || record.len() < self.width || is_thousands || is_router(rest))
            }
            None => !is_read && !all_are_as_long && is_digits(whole) && is_digits(rest),
        }
    }

    fn read(
        self,
        text: &str,
        header_line: usize,
        records: impl Iterator<Item = (usize, StringRecord)>,
        delimiter: char,
        is_key: fn(&str) -> bool,
        is_router: &dyn Fn(&str) -> bool,
    ) -> Result<Table<N>> {
        const UNCLOSED: &str =
            "a quote is not closed, so it takes in the lines below: close it, or remove it";
        let records = Vec::from_iter(records);
        let mut lengths = records.iter().filter(|(_, it)| !it.as_slice().is_empty()).map(|(_, it)| it.len());
        let all_are_as_long = lengths.next().is_some_and(|first| lengths.all(|length| length == first));
        let (mut rows, mut records) = (Vec::new(), records.into_iter().peekable());
        ensure!(records.peek().is_some(), "line {header_line}: {UNCLOSED}");
        // A note may run over several lines, but not over lines that read as rows.
        let is_row = |line: &str| {
            line.contains(delimiter)
                && line.split(delimiter).nth(self.places[0].unwrap_or(0)).is_some_and(is_key)
        };
        while let Some((line, record)) = records.next() {
            if record.iter().all(str::is_empty) {
                continue;
            }
            let holds_rows = record.iter().flat_map(|field| field.lines().skip(1)).any(is_row);
            ensure!(records.peek().is_some() && !holds_rows, "line {line}: {UNCLOSED}");
            ensure!(
                record.iter().skip(self.width).all(str::is_empty)
                    && (record.len() <= self.fields || !may_be_split(&record, text, all_are_as_long)),
                "line {line}: it has more fields than the header: put quotes around a field that holds {delimiter:?}"
            );
            ensure!(
                delimiter != ','
                    || !(0..N).any(|column| self.spills(column, &record, all_are_as_long, is_router)),
                "line {line}: a number may be split at its comma: write it without one. If those are two fields, \
                 give every row all its fields, write a small rate as 0.5k or 2k, and put unread columns first"
            );
            if let Some(rest) = self.rest_of_key.and_then(|place| record.get(place)) {
                ensure!(
                    rest.is_empty() || rest.contains(char::is_alphabetic),
                    "line {line}: {rest:?} is in a column with no name: join it to the field before it, or name that column #"
                );
            }
            let field =
                |place: Option<usize>| place.and_then(|place| record.get(place)).unwrap_or_default().into();
            rows.push(Row { line, fields: self.places.map(field) });
        }
        ensure!(!rows.is_empty(), "there is no row below the header");
        Ok(Table { rows, ignored: self.ignored })
    }
}

/// Whether two neighbours may be halves of one field: numbers, as in `1,5G`, or words, as in `Acme, Inc`, unless
/// every row is as long. If not, an empty field too many comes from a stray delimiter, and has moved nothing.
fn may_be_split(record: &StringRecord, text: &str, all_are_as_long: bool) -> bool {
    let is_number = |field: &str| {
        field.starts_with(|c: char| c.is_ascii_digit())
            && field.matches('.').count() < 2
            && !field.contains(':')
    };
    let is_word = |field: &str| field.starts_with(char::is_alphabetic) && !field.contains(':');
    let start = record.position().expect("a reader sets positions").byte() as usize;
    let typed = text[start..].trim_start().lines().next().unwrap_or_default();
    let mut pairs = record.iter().zip(record.iter().skip(1));
    pairs.any(|(a, b)| {
        is_number(a) && is_number(b)
            || is_word(a) && is_word(b) && !all_are_as_long && typed.contains(&format!("{a}, {b}"))
    })
}

pub fn is_digits(field: &str) -> bool {
    !field.is_empty() && field.bytes().all(|byte| byte.is_ascii_digit())
}

/// A whole number, which a spreadsheet may have written as `12.0`.
pub fn whole(field: &str) -> &str {
    field.strip_suffix(".0").unwrap_or(field)
}

/// None for an empty field.
pub fn optional<T>(field: &str, read: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    (!field.is_empty()).then(|| read(field)).transpose()
}

/// An empty field means no.
pub(crate) fn yes_or_no(column: &str, field: &str) -> Result<bool> {
    match whole(field).to_lowercase().as_str() {
        "yes" | "y" | "true" | "1" => Ok(true),
        "" | "no" | "n" | "false" | "0" => Ok(false),
        _ => bail!("{column} is {field:?}: write yes or no"),
    }
}

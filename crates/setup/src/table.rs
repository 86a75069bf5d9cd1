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
}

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

/// The first of `columns` is a row's key, which `is_key` recognises.
pub fn read<const N: usize>(text: &str, columns: &[Column; N], is_key: fn(&str) -> bool) -> Result<Table<N>> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let required = || columns.iter().filter(|column| column.is_required).map(|column| column.name);
    for delimiter in DELIMITERS {
        // The last row is empty, unless an unclosed quote swallows it.
        let text = format!("{text}\n{}", delimiter as char);
        let mut records = records(&text, delimiter);
        let is_header =
            |record: &StringRecord| required().all(|name| record.iter().any(|f| plain(f) == name));
        if let Some((line, names)) = records.by_ref().take(HEADER_WITHIN_ROWS).find(|(_, r)| is_header(r)) {
            let header = Header::new(&names, columns).with_context(|| format!("line {line}"))?;
            return header.read(line, records, delimiter as char, is_key);
        }
    }
    bail!(
        "no header row names the columns {}: add one, such as `{}`, and close any quote above it",
        list(required()),
        columns.iter().take(3).map(|column| column.name).collect::<Vec<_>>().join(",")
    )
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
    width: usize,
    ignored: Vec<String>,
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
        Ok(Self { places, width, ignored: unknown })
    }

    fn read(
        self,
        header_line: usize,
        records: impl Iterator<Item = (usize, StringRecord)>,
        delimiter: char,
        is_key: fn(&str) -> bool,
    ) -> Result<Table<N>> {
        const UNCLOSED: &str =
            "a quote is not closed, so it takes in the lines below: close it, or remove it";
        let (mut rows, mut records) = (Vec::new(), records.peekable());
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
                record.iter().skip(self.width).all(str::is_empty),
                "line {line}: it has more fields than the header: put quotes around a field that holds {delimiter:?}"
            );
            let field =
                |place: Option<usize>| place.and_then(|place| record.get(place)).unwrap_or_default().into();
            rows.push(Row { line, fields: self.places.map(field) });
        }
        ensure!(!rows.is_empty(), "there is no row below the header");
        Ok(Table { rows, ignored: self.ignored })
    }
}

/// A whole number, which a spreadsheet may have written as `12.0`.
pub fn whole(field: &str) -> &str {
    field.strip_suffix(".0").unwrap_or(field)
}

/// None for an empty field.
pub fn optional<T>(field: &str, read: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    (!field.is_empty()).then(|| read(field)).transpose()
}

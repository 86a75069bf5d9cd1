//! The two files of `floodwatch token import`: the customers that get a token, and their tokens.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{Draft, Secret, TokenName, read_text};
use floodwatch_model::names::{check_label, list};

use crate::secrets::random_token;
use crate::table::{self, Column, Row};

const COLUMNS: [Column; 2] = [
    Column { name: "name", is_required: true, mistaken_for: &[], joins: None },
    Column { name: "customer", is_required: true, mistaken_for: &[], joins: None },
];

pub(crate) struct CustomerToken {
    pub name: TokenName,
    pub customer: String,
    pub token: Secret,
}

/// Draws a token for each row.
pub(crate) fn read(path: &Path) -> Result<Vec<CustomerToken>> {
    parse(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

fn parse(text: &str) -> Result<Vec<CustomerToken>> {
    let table = table::read(text, &COLUMNS, |field| field.parse::<TokenName>().is_ok(), &|_| false)?;
    ensure!(table.ignored.is_empty(), "only name and customer are read: remove {}", list(&table.ignored));
    ensure!(!table.rows.is_empty(), "there is no row below the header");
    let mut lines = HashMap::new();
    let row = |Row { line, fields: [name, customer] }| {
        if let Some(first) = lines.insert(name.to_lowercase(), line) {
            bail!("lines {first} and {line} both name the token {name}");
        }
        ensure!(!customer.is_empty(), "line {line} has no customer");
        check_label(&customer).with_context(|| format!("line {line}"))?;
        let name = name.parse().with_context(|| format!("line {line}"))?;
        Ok(CustomerToken { name, customer, token: random_token() })
    };
    table.rows.into_iter().map(row).collect()
}

/// Only its owner may read it. It never replaces a file, which may hold the only copy of earlier tokens.
pub(crate) fn write(path: &Path, tokens: &[CustomerToken]) -> Result<()> {
    let write = || -> io::Result<()> {
        let draft = Draft::new(path)?;
        let rows = tokens.iter().map(|it| format!("{},{}\n", it.name, it.token.expose()));
        draft.file().write_all(format!("name,token\n{}", String::from_iter(rows)).as_bytes())?;
        draft.create()
    };
    write().with_context(|| format!("cannot write a new file {}", path.display()))
}

#[test]
fn a_list_is_read_as_a_spreadsheet_saves_it_and_a_bad_row_is_named() {
    let rows = parse("\u{feff}Customer; Name\r\n\"Acme; Inc.\"; acme-noc\r\n\r\nbank;bank\r\n").unwrap();
    let read = Vec::from_iter(rows.iter().map(|it| (it.name.as_str(), it.customer.as_str())));
    assert_eq!(read, [("acme-noc", "Acme; Inc."), ("bank", "bank")]);
    assert_ne!(rows[0].token.expose(), rows[1].token.expose());
    for (text, complaint) in [
        ("name,customer\na,x\nA,y\n", "lines 2 and 3"),
        ("name,customer\na,\n", "line 2 has no customer"),
        ("name,customer\na b,x\n", "line 2"),
        ("name,customer,role\na,x,admin\n", "remove role"),
        ("name,customer\n", "no row"),
    ] {
        let error = format!("{:#}", parse(text).err().unwrap());
        assert!(error.contains(complaint), "{error}");
    }
}

//! The values that are either a word or a list: `regions` and `servers`.

use serde::Deserialize;

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected \"all\", or a list such as [\"r0\"] for regions or [0] for servers")]
enum WordOrList<T> {
    Word(String),
    List(Vec<T>),
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "WordOrList<String>")]
pub enum Regions {
    All,
    /// `r3` is 3.
    Listed(Vec<usize>),
}

impl Regions {
    pub fn contains(&self, region: usize) -> bool {
        match self {
            Self::All => true,
            Self::Listed(regions) => regions.contains(&region),
        }
    }
}

impl TryFrom<WordOrList<String>> for Regions {
    type Error = String;

    fn try_from(value: WordOrList<String>) -> Result<Self, String> {
        let number = |name: &String| {
            let number = name.strip_prefix('r').and_then(|digits| digits.parse().ok());
            number
                .filter(|number: &usize| format!("r{number}") == *name)
                .ok_or_else(|| format!("regions are named r0, r1, ..., not {name:?}"))
        };
        match value {
            WordOrList::Word(word) if word == "all" => Ok(Self::All),
            WordOrList::Word(word) => Err(format!("regions is {word:?}: use \"all\" or a list")),
            WordOrList::List(names) => names.iter().map(number).collect::<Result<_, _>>().map(Self::Listed),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "WordOrList<usize>")]
pub enum Servers {
    All,
    /// The one whose loss should hurt most when the fault begins.
    Busiest,
    Listed(Vec<usize>),
}

impl TryFrom<WordOrList<usize>> for Servers {
    type Error = String;

    fn try_from(value: WordOrList<usize>) -> Result<Self, String> {
        match value {
            WordOrList::Word(word) if word == "all" => Ok(Self::All),
            WordOrList::Word(word) if word == "busiest" => Ok(Self::Busiest),
            WordOrList::Word(word) => Err(format!("servers is {word:?}: use \"all\", \"busiest\" or a list")),
            WordOrList::List(servers) => Ok(Self::Listed(servers)),
        }
    }
}

//! Revocation is final, and a token keeps the role and the customer that it was issued with.
//!
//! Each revision carries the list of all that earlier ones have revoked. The servers add to it themselves, so it does
//! not matter whether the file that is applied has it. A folder keeps it too, so it outlasts a restore of an old backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::VantageId;
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, ClusterVersion, TokenDigest, TokenEntry};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Revoked {
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    tokens: BTreeSet<TokenDigest>,
    /// Each with a generation of its key.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    collectors: BTreeSet<(CollectorId, u16)>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    vantages: BTreeSet<(VantageId, u16)>,
}

impl Revoked {
    pub fn last_collector(&self) -> Option<CollectorId> {
        self.collectors.last().map(|&(id, _)| id)
    }

    /// Forgets all else.
    pub fn keep_tokens_absent_from(&mut self, entries: &[TokenEntry]) {
        let present = entries.iter().flat_map(|entry| entry.digests.iter().copied()).collect();
        *self = Self { tokens: &self.tokens - &present, ..Self::default() };
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl ClusterFile {
    /// Takes over what `last` lists as revoked, and adds what this file revokes. It fails if any of that would count.
    pub fn inherit_revocations(&mut self, last: &Self) -> Result<()> {
        ensure!(
            self.secret_generations.first() >= last.secret_generations.first(),
            "secret_generations names a fleet secret that was retired: write {:?}",
            last.secret_generations
        );
        let tokens = self.revoked_tokens(last)?;
        (self.revoked.collectors, self.revoked.vantages) =
            (self.revoked_collector_keys(last)?, self.revoked_vantage_keys(last)?);
        self.revoke_tokens(tokens);
        Ok(())
    }

    /// Lists them, whether or not they are known to have been in force.
    pub fn revoke_tokens(&mut self, digests: impl IntoIterator<Item = TokenDigest>) {
        self.revoked.tokens.extend(digests);
        if !self.revoked.is_empty() {
            self.version = self.version.max(ClusterVersion::WithRevoked);
        }
    }

    /// For a file that may be older than `last`. Releases before 0.7.0 listed no revoked token, but kept its name. So a
    /// known name gains only tokens that the file shows to be newer than one in force, or than a listed revocation.
    pub fn check_no_earlier_token(&self, last: &Self) -> Result<()> {
        let by_name = BTreeMap::from_iter(last.tokens.iter().map(|old| (&old.name, old)));
        for entry in &self.tokens {
            let Some(old) = by_name.get(&entry.name) else { continue };
            let is_known = |digest: &TokenDigest| self.revoked.tokens.contains(digest);
            let knows_revocation = old.digests.iter().any(is_known)
                || old.digests.is_empty() && last.revoked.tokens.iter().any(is_known);
            ensure!(
                old.initial
                    || knows_revocation
                    || entry.digests.first().is_none_or(|oldest| old.digests.contains(oldest)),
                "{0} has a token that is not in force, and may have been revoked: run `floodwatch token revoke` for {0} \
                 in this folder, or bring it up to date with `floodwatch export --force`",
                entry.name
            );
        }
        Ok(())
    }

    fn revoked_tokens(&self, last: &Self) -> Result<BTreeSet<TokenDigest>> {
        let (before, mut revoked) = (last.all_tokens(), &self.revoked.tokens | &last.revoked.tokens);
        let mut roles: BTreeMap<_, _> = before
            .iter()
            .flat_map(|entry| entry.digests.iter().map(move |&digest| (digest, entry)))
            .collect();
        let initials = Vec::from_iter(before.iter().filter(|old| old.initial));
        for entry in self.all_tokens() {
            let name = &entry.name;
            let initial = initials.iter().copied().find(|old| old.name == *name && entry.initial);
            ensure!(
                entry.initial == initial.is_some() && !entry.digests.iter().any(|it| revoked.contains(it)),
                "a token of {name} was revoked, and would count again: run `floodwatch token revoke` for {name} in \
                 this folder, or bring it up to date with `floodwatch export --force`"
            );
            let had = entry.digests.iter().filter_map(|digest| roles.remove(digest));
            let differs = |old: &&TokenEntry| (old.role, &old.customer) != (entry.role, &entry.customer);
            if let Some(role) = had.chain(initial).find(differs).map(TokenEntry::rights) {
                bail!(
                    "a token of {name} has the role {role}, and a token's role never changes: put that back, revoke \
                     the token, and add a new one"
                );
            }
        }
        revoked.extend(roles.into_keys());
        Ok(revoked)
    }

    fn revoked_collector_keys(&self, last: &Self) -> Result<BTreeSet<(CollectorId, u16)>> {
        let keys = |file: &Self, is_retired: bool| -> BTreeSet<_> {
            let entries = file.collectors.iter().filter(|it| it.is_retired() == is_retired);
            entries
                .flat_map(|it| it.generations.as_deref().unwrap_or(&[0]).iter().map(|&key| (it.id, key)))
                .collect()
        };
        let (before, now) = (keys(last, false), keys(self, false));
        let is_retired = |id| last.collectors.iter().any(|it| it.id == id && it.is_retired());
        if let Some(entry) = self.collectors.iter().find(|it| !it.is_retired() && is_retired(it.id)) {
            bail!(
                "collector {0} is retired, and its key would count again: in cluster.toml give the new one an id that \
                 was never used, keep a table for {0} with no vantages, and run `floodwatch init --update`",
                entry.id.0
            );
        }
        // Every key began with generation 0, also in a file from before there was a list.
        let issued = last.collectors.iter().map(|it| (it.id, 0)).chain(keys(last, true));
        let listed = &self.revoked.collectors | &last.revoked.collectors;
        let mut revoked = revoked_keys(listed, issued, &before, &now, |id| format!("collector {}", id.0))?;
        // Its table says so.
        revoked.retain(|(id, _)| !self.collectors.iter().any(|it| it.id == *id && it.is_retired()));
        Ok(revoked)
    }

    /// A vantage that never had a `[[key]]` table may leave the roster and return.
    fn revoked_vantage_keys(&self, last: &Self) -> Result<BTreeSet<(VantageId, u16)>> {
        let keys = |file: &Self| -> BTreeSet<_> {
            let first = self.keys.iter().chain(&last.keys).map(|it| (it.vantage, &[0][..]));
            let all: BTreeMap<_, _> =
                first.chain(file.keys.iter().map(|it| (it.vantage, &*it.generations))).collect();
            let seated: BTreeSet<_> = file
                .cells
                .iter()
                .flat_map(|it| it.vantages.iter())
                .filter(|it| all.contains_key(it))
                .collect();
            seated
                .into_iter()
                .flat_map(|vantage| all[&vantage].iter().map(move |&key| (vantage, key)))
                .collect()
        };
        let issued =
            last.keys.iter().flat_map(|it| it.generations.iter().chain(&[0]).map(|&key| (it.vantage, key)));
        let listed = &self.revoked.vantages | &last.revoked.vantages;
        revoked_keys(listed, issued, &keys(last), &keys(self), |vantage| format!("vantage {vantage}"))
    }
}

/// Adds to `revoked` the keys that were `issued` but did not count `before`, and those that count no longer.
fn revoked_keys<S: Ord + Copy>(
    mut revoked: BTreeSet<(S, u16)>,
    issued: impl Iterator<Item = (S, u16)>,
    before: &BTreeSet<(S, u16)>,
    now: &BTreeSet<(S, u16)>,
    name: impl Fn(S) -> String,
) -> Result<BTreeSet<(S, u16)>> {
    revoked.extend(issued.filter(|key| !before.contains(key)).chain(before - now));
    match revoked.intersection(now).next() {
        Some(&(sender, generation)) => bail!(
            "generation {generation} of the key of {} was revoked, and would count again: set its `generations` to \
             a number that it never had",
            name(sender)
        ),
        None => Ok(revoked),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is the end of a file that knows nothing of those before it. Returns the first that is refused.
    fn refused(steps: &[String]) -> Option<usize> {
        let file = |tail: &String| -> ClusterFile {
            let cell = "cell = [{name = 'c', region = 'r', vantages = '1-4'}]";
            crate::parse_toml(&format!("name = 'x'\nrevision = 1\nserver = []\n{cell}\n{tail}")).unwrap()
        };
        let mut last = file(&steps[0]);
        steps.iter().map(file).position(|mut next| {
            let outcome = next.inherit_revocations(&last);
            last = crate::parse_toml(&next.to_toml().unwrap()).unwrap();
            outcome.is_err()
        })
    }

    #[test]
    fn a_token_never_returns_and_never_changes_its_role_under_any_name() {
        let token =
            |name, role| format!("token = [{{name = '{name}', role = '{role}', digests = ['{:064}']}}]", 7);
        let eve = token("eve", "read");
        assert_eq!(
            refused(&[eve.clone(), token("eva", "read"), "".into(), "".into(), token("bob", "read")]),
            Some(4)
        );
        assert_eq!(refused(&[eve, token("bob", "admin")]), Some(1));
        let of =
            |customer| token("eve", "customer").replace("role", &format!("customer = '{customer}', role"));
        assert_eq!(refused(&[of("acme"), of("acme"), of("ACME")]), Some(2));
        let reader = |rest| format!("token = [{{name = 'reader', digests = [], {rest}}}]");
        assert_eq!(refused(&["".into(), reader("role = 'read'"), "".into()]), Some(2));
        assert_eq!(refused(&["".into(), reader("role = 'admin', initial = true")]), Some(1));
    }

    #[test]
    fn a_file_of_unknown_age_gives_a_known_name_only_newer_tokens() {
        let file = |digests: &[u8]| -> ClusterFile {
            let digests = Vec::from_iter(digests.iter().map(|it| format!("{it:064}")));
            let token = format!("token = [{{name = 'eve', role = 'read', digests = {digests:?}}}]");
            crate::parse_toml(&format!("name = 'x'\nrevision = 1\nserver = []\ncell = []\n{token}")).unwrap()
        };
        let may_follow = |last, next| file(next).check_no_earlier_token(&file(last)).is_ok();
        assert!(may_follow(&[1], &[1, 2]) && may_follow(&[1, 2], &[2]) && may_follow(&[1], &[]));
        assert!(!may_follow(&[], &[1]) && !may_follow(&[2], &[1, 2]) && !may_follow(&[2], &[1]));
        let mut renewed = file(&[2]);
        renewed.inherit_revocations(&file(&[1])).unwrap();
        assert!(renewed.check_no_earlier_token(&file(&[1])).is_ok());
    }

    #[test]
    fn a_key_or_a_fleet_secret_never_returns() {
        let vantage = |keys: &str| format!("key = [{{vantage = 1, generations = {keys}}}]");
        let collector = |keys: &str| {
            format!("collector = [{{id = 1, address = '[::1]:1', vantages = '1', generations = {keys}}}]")
        };
        for table in [vantage, collector] {
            assert_eq!(refused(&["[0]", "[0, 1]", "[1]", "[]", "[2]", "[1, 2]"].map(table)), Some(5));
            assert_eq!(refused(&["[1]", "[0]"].map(table)), Some(1));
        }
        assert_eq!(refused(&[vantage("[]"), "".into()]), Some(1));
        assert_eq!(refused(&[collector("[0]"), "".into(), collector("[0]")]), Some(2));
        let secrets = ["[0]", "[0, 1]", "[0]", "[0, 1]", "[1]", "[0, 1]"];
        assert_eq!(refused(&secrets.map(|it| format!("secret_generations = {it}"))), Some(5));
    }
}

//! The time to seal and to open one report with each cipher. See `journal/encrypting-reports.md`.
//!
//! `cargo run --release -p floodwatch-experiment-sealing`

use std::hint::black_box;
use std::time::Instant;

use aes_gcm_siv::aead::{AeadInOut, KeyInit};
use siphasher::sip128::SipHasher24;

/// A lone vantage's link report, the drill's junk, a collector's link page, and a full relayed page.
const BODY_BYTES: [usize; 4] = [8, 54, 400, 1352];
const HEADER: [u8; 32] = [7; 32];
type Tag = [u8; 16];

trait Cipher {
    fn new(key: &[u8; 32]) -> Self;
    fn seal(&self, body: &mut [u8]) -> Tag;
    fn open(&self, body: &mut [u8], tag: Tag) -> bool;
}

/// Encrypts nothing.
struct Sip(SipHasher24);

impl Cipher for Sip {
    fn new(key: &[u8; 32]) -> Self {
        Self(SipHasher24::new_with_key(key.first_chunk().unwrap()))
    }

    fn seal(&self, body: &mut [u8]) -> Tag {
        let mut hasher = self.0;
        std::hash::Hasher::write(&mut hasher, &HEADER);
        hasher.hash(body).as_bytes()
    }

    fn open(&self, body: &mut [u8], tag: Tag) -> bool {
        self.seal(body) == tag
    }
}

struct RustCrypto<A>(A);

impl<A: AeadInOut + KeyInit> Cipher for RustCrypto<A> {
    fn new(key: &[u8; 32]) -> Self {
        Self(A::new_from_slice(&key[..A::key_size()]).unwrap())
    }

    fn seal(&self, body: &mut [u8]) -> Tag {
        let tag = self.0.encrypt_inout_detached(&black_box(Default::default()), &HEADER, body.into());
        tag.unwrap()[..].try_into().unwrap()
    }

    fn open(&self, body: &mut [u8], tag: Tag) -> bool {
        let tag = tag[..].try_into().unwrap();
        self.0.decrypt_inout_detached(&black_box(Default::default()), &HEADER, body.into(), &tag).is_ok()
    }
}

macro_rules! like_ring {
    ($name:ident, $library:ident, $algorithm:ident) => {
        struct $name($library::aead::LessSafeKey);

        impl Cipher for $name {
            fn new(key: &[u8; 32]) -> Self {
                use $library::aead::*;
                Self(LessSafeKey::new(UnboundKey::new(&$algorithm, &key[..$algorithm.key_len()]).unwrap()))
            }

            fn seal(&self, body: &mut [u8]) -> Tag {
                use $library::aead::*;
                let nonce = Nonce::assume_unique_for_key([0; 12]);
                let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(HEADER), body);
                tag.unwrap().as_ref().try_into().unwrap()
            }

            fn open(&self, body: &mut [u8], tag: Tag) -> bool {
                use $library::aead::*;
                let mut whole = [0; 1400];
                let whole = &mut whole[..body.len() + 16];
                whole[..body.len()].copy_from_slice(body);
                whole[body.len()..].copy_from_slice(&tag);
                self.0.open_in_place(Nonce::assume_unique_for_key([0; 12]), Aad::from(HEADER), whole).is_ok()
            }
        }
    };
}

like_ring!(RingGcm, ring, AES_128_GCM);
like_ring!(RingChaCha, ring, CHACHA20_POLY1305);
like_ring!(AwsGcmSiv, aws_lc_rs, AES_128_GCM_SIV);

/// The least of several rounds, since the machine may be busy.
fn nanoseconds(mut once: impl FnMut()) -> u128 {
    let round = |_| {
        let began = Instant::now();
        (0..2000).for_each(|_| once());
        began.elapsed().as_nanos() / 2000
    };
    (0..25).map(round).min().unwrap()
}

fn measure<C: Cipher>(name: &str) {
    let cipher = C::new(&[1; 32]);
    let keying = nanoseconds(|| _ = black_box(C::new(black_box(&[1; 32]))));
    print!("| {name} | {} | {keying} |", size_of::<C>());
    for len in BODY_BYTES {
        let (mut sealed, mut room) = (vec![3; len], vec![0; len]);
        let sealing = nanoseconds(|| _ = black_box(cipher.seal(black_box(&mut sealed))));
        let tag = cipher.seal(&mut sealed);
        let [opening, refusing] = [(tag, true), ([0; 16], false)].map(|(tag, is_genuine)| {
            nanoseconds(|| {
                room.copy_from_slice(&sealed);
                assert_eq!(cipher.open(black_box(&mut room), black_box(tag)), is_genuine);
            })
        });
        print!(" {sealing} / {opening} / {refusing} |");
    }
    println!();
}

fn main() {
    println!(
        "Nanoseconds to seal / open / refuse a body of {BODY_BYTES:?} bytes, after a key's bytes and its set-up"
    );
    measure::<Sip>("SipHash-2-4");
    measure::<RustCrypto<aes_gcm_siv::Aes128GcmSiv>>("AES-GCM-SIV, RustCrypto");
    measure::<AwsGcmSiv>("AES-GCM-SIV, AWS-LC");
    measure::<RustCrypto<aes_siv::Aes128SivAead>>("AES-SIV, RustCrypto");
    measure::<RustCrypto<deoxys::DeoxysII128>>("Deoxys-II, RustCrypto");
    measure::<RingGcm>("AES-GCM, ring");
    measure::<RingChaCha>("ChaCha20-Poly1305, ring");
}

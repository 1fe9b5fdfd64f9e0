# Cryptography on the page path

## Problem

Every datagram is sealed or opened once on every host, and every page is hashed on the server and
wherever it is reused or served by a sibling. The I/O thread does the sealing, so its cost bounds one
stream. OpenSSL 3.0 was known to reach 1.9 GB/s for AES-GCM, against a target of 1.25 GB/s installed
that also has to pay for system calls.

## Options

One core of an AMD EPYC with VAES and AVX-512, on a loaded machine, one run each.

| Operation | OpenSSL 3.0 | IPsec-MB 1.3 |
|---|---|---|
| AES-256-GCM, 1,420-byte messages | 1.25 GB/s | 7.7 GB/s |
| AES-256-GCM, 8,900-byte messages | 1.85 GB/s | 9.6 GB/s |
| SHA-256 of one page | 1.2 GB/s | 0.28 GB/s |
| SHA-256 of 4, 8, 16 pages at once | 1.2 GB/s | 1.1, 2.1, 3.8 GB/s |

IPsec-MB is used for GCM, and for hashing five or more pages. OpenSSL does the rest, and HKDF. A unit
test compares the two hash implementations.

## Decisions about the format

- **One GCM call per 64 KiB block** would have saved OpenSSL's per-call cost. It was dropped because
  one forged fragment would then spoil a block, and IPsec-MB removed the reason.
- **The relay instruction inside the ciphertext** was the first design. It cannot work: when a relay
  dies the server must send the same datagram through another, and sealing it again with a different
  plaintext would reuse the nonce. Hence the unauthenticated hop header.
- **Every block carries its digests**, which costs 0.8% of the link. Receivers never hash on arrival,
  and a sibling can verify a page after the server has died.

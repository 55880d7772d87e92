# Upgrades without a stop

## The problem

The handshake required equal protocol and arithmetic versions, so each release so far needed a stop of the whole cluster. Relaxing that was not enough.
A record's hash was that of a re-serialization. Protobuf writes unknown fields last, so an older controller would compute another hash for a record with a new field,
find that the history had forked, and halt. An older coordinator would also have copied such a field into all its records.

## The hash

| Option | Result |
|---|---|
| Carry each record as bytes | Records are embedded in heartbeats, log replies, notices, snapshots, the register and the archive. Each would change, and so would the stored formats. Not built. |
| Store the hash in the record | It would no longer cover the content that a receiver holds. Not built. |
| Give new fields only higher numbers | A convention that one mistake breaks, and the present numbers have gaps. |
| Sort the serialized fields by number, at every depth (chosen) | That restores the author's bytes, because an author knows all its fields. No stored hash changes. |

## Where the version lives

The configuration of the nodes is spread and stored in the same way, and could have held it. It is a field of the record instead, so a controller has it for each step that it replays.
Servers and gateways do not store it: every handshake tells them, and a file in a new format has its own version.

The coordinator takes each node's range from the handshake of its open link, so no status message changed. A node can go back between that check and the commit.
Its peers then close their links, and it exits at its next handshake, like any old release after a finalization.

## Testing it

A second build with other `.proto` files recompiles nearly everything, which takes about 25 CPU minutes. CI therefore links `neurocut_next` from the same libraries
and another `release.cc`. It has one more version, and writes fields that the other binary orders differently or does not know.

The same test also passed once with a real second build. That had a new field of `Record` between known ones, and from version 5 on it sent heartbeats under another field of `Envelope`.
No score was refused, also while half of the nodes went back.

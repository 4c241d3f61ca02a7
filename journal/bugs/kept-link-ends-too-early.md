# A removed link ends although its replacement has never been up

- State: fixed, except for a manifest without room for its removals
- Rank: 2
- Scripts: `repeated_removal_splits_mesh`, `ninth_removal_cuts_off_node`, `ninth_removal_cuts_off_node --variant port`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_notices.py::test_repeated_removal_needs_its_replacing_link_to_be_up_again`, `tests/control/test_notices.py::test_only_a_pending_removal_outlasts_the_limit_of_later_ones`, `tests/control/test_notices.py::test_removed_link_has_the_published_ports_of_its_ends`, `tests/control/test_publish.py::test_node_that_is_cut_off_reports_each_removal_as_pending`
- Expected to fail: `tests/control/test_notices.py::test_removed_link_stays_although_its_manifest_has_no_room_for_it`

## How it showed

Three sequences defeated the [kept links](wrong-address-splits-mesh.md):

- A link was removed, restored, and removed again while the relay that replaced it was down. The mesh split.
- A leaf had moved to a relay that was not installed. Eight later manifests removed unrelated links, and the last one cut the leaf off, with the state `applied`.
- Both ends of a kept link got new ports. The leaf lost the link, and rejected the manifest.

## Cause

The repeated removal had the first one's key, under which the nodes had recorded the relay's links as up. A manifest had only its last 8 removals, and those kept the addresses of their time.

## Fix

The key depends on the manifest's version. `publish` asks its node which removals have a notice, and keeps those beyond the last 8. A node reports all removals until it has had time to hear their notices, and 0.5.0 counts as doing so. A peer whose `listen_address` changes gets its new address in all removals.

## Cost

A `publish` drops no removal within 12 rounds of its node's reload or latest manifest, within 6 of its isolation, or through release 0.5.0.

## Limit

A manifest that exceeds 256 KiB with its removals omits them, with a warning. A refusal would block changes of a large fleet's links that 0.5.0 accepts.

## Designs that were rejected

Keeping all removals. One whose path changes counts as new, so any node that is down would restore links from any time.

# Exports were counted twice, halved or not at all

Independent testers found the first four on real processes, and a review the last. All are in 0.8.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| With `direction = both`, a web server under its ceiling was named | An egress sample counts if its input port takes no samples. Only the input 0 was known to be no port | So are sFlow's number for the device itself, 65,535, and all numbers beyond an ifIndex's range | `sflow_of_both_directions_counts_once_between_two_lags_and_on_a_hairpin`, and the next |
| With `both`, a flood that the routers dropped read half its size | Every record was halved, but a dropped packet never leaves | Records that are marked as dropped count whole | `of_both_directions_a_dropped_flow_counts_whole_and_one_that_leaves_from_no_port_not_again` |
| The VRF "1,610,612,738" was read as four, and a flood was missed | Commas also part the items of a list | A list that could be one number with separators is refused, with the cause | `vrfs_and_overrule_are_read_as_people_write_them_and_need_version_5` |
| A flood's sources were AS23456 and AS4294967295 | Only 0 was taken to mean no AS | So are those two and 65,535, and `asn_file` is asked | The tester's script |
| The reverse half of a bidirectional record (RFC 5103) was ignored | Its elements are an enterprise's | Such a template is compiled twice, the second time with its ends swapped and the reverse counts. Other templates cost one more test for each set | `both_halves_of_a_bidirectional_record_count` |

**The first form of the last fix hid floods.** It gave a reverse half no direction, so that passed for a sample on the way in at the uplink, and every egress record from there was left out as seen twice. A tester found that within ten minutes. A reverse half now passes its record's port the other way: `a_reverse_half_passes_its_records_port_the_other_way`.

**Rejected.** With `both`, leaving out every egress sample would be simpler. But a flood that enters by a port with no sampler would then read clear, which is worse than counting it twice.

A firewall's counts of the responder (elements 232 and 299) are still not read. They count answers to connections that the other side began.

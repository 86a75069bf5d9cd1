# A merged rule dropped a former victim's service

**Found by** an independent tester, on 0.8.0.

**How it showed.** A poller of SNMP had a short SYN flood. A merged rule against SNMP reflection on its neighbours then dropped all of its polls.

**Cause.** A trial spared no host that the controller remembered as a victim, of whatever vector, and never looked at it again.

**Fix.** A host stays under a merged rule only while an attack of its own asks for that very match. Its service is remembered, and judged again whenever its attacks change. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered` in `controller`.

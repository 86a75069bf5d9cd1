# The last tenth of a flood of long answers

In closed-loop runs with BIRD, a CLDAP carpet on a /24 of homes had 90.0% of its bits dropped, and a CLDAP campaign on 200 web servers 90.1%. What passed was each answer's last fragment. The fixed rule spares later fragments of up to 900 bytes, since tunnels make those. A busy victim gets a mined rule for them, but these had under 200 calm samples each, and most of a campaign's victims are never read.

| option | |
|---|---|
| Spare only the lengths that tunnels make: up to 400 bytes, and 640 to 850. | By the flood's lengths that drops 93%, and it takes fragments of IKE, SIP and DNS on no evidence. |
| Drop all fragments, and leave the rest to the trial. | A tunnel that is seldom sampled would hang, at any customer. |
| Lend a rule that was mined for two busy victims. | Their calm says nothing of the others', and a campaign may have no busy victim. |
| **Ask the victim's row of the prefix list.** | Tried, and [taken back](#why-it-was-taken-back). |

Two questions did for a row, however many victims it had. The first showed that its calm was whole, and had as many samples as any bold rule needs. The second searched all that the collectors kept of it. One later UDP fragment at any router was enough to refuse.

With that, the carpet had 100.0% dropped, and the campaign 98.6% or more, with no calm traffic lost.

## Why it was taken back

An independent tester showed three harms before the release, none of which the old rules did:

- A tunnel that began during the flood lost all of its fragments.
- So did one with 133 calm samples, because a neighbour's earlier flood had cleared the row, and the answer was never asked again.
- With room for two rules each, this third rule left the third victim with none.

In all three, the old rules had already dropped the whole flood. Asking again for each victim and taking only spare room would cure the last two. Nothing cures the first: a calm that lacks fragments does not show that none will come. Passing a tenth of a flood is the lesser harm, so these carpets and campaigns stay at 90%.

`a_tunnel_that_begins_during_a_flood_of_long_answers_keeps_its_short_fragments` keeps it so.

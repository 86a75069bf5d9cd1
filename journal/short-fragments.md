# The last tenth of a flood of long answers

In closed-loop runs with BIRD, a CLDAP carpet on a /24 of homes had 90.0% of its bits dropped, and a CLDAP campaign on 200 web servers 90.1%. What passed was each answer's last fragment. The fixed rule spares later fragments of up to 900 bytes, since tunnels make those. A busy victim gets a mined rule for them, but these had under 200 calm samples each, and most of a campaign's victims are never read.

| option | |
|---|---|
| Spare only the lengths that tunnels make: up to 400 bytes, and 640 to 850. | By the flood's lengths that drops 93%, and it takes fragments of IKE, SIP and DNS on no evidence. |
| Drop all fragments, and leave the rest to the trial. | A tunnel that is seldom sampled would hang, at any customer. |
| Lend a rule that was mined for two busy victims. | Their calm says nothing of the others', and a campaign may have no busy victim. |
| **Ask the victim's row of the prefix list.** | Chosen. |

Two questions do for a row, however many victims it has. The first shows that its calm is whole, and has as many samples as any bold rule needs. The second searches all that the collectors keep of it, which is far more than one answer holds. One later UDP fragment at any router is enough to refuse, so a liar can veto the rule, which costs that tenth.

With that, the carpet had 100.0% dropped, and the campaign 98.6% or more, with no calm traffic lost.

## Cost

A host whose tunnel begins later, or was never sampled, loses its fragments until a trial or a read finds 10 of them. Most large rows of homes will have shown some fragment, and stay at 90%. So does a row whose campaign ran under the floor for over 10 s first.

# X30: The audit took a step that the manual no longer gives

Found by: the audit's mode `starts`, in run 15006.

**Showed.** Two nodes of three lost their shared files. The third came back whole, the two were restarted, and no pool took a target for ten minutes. The run was ended.

**Cause.** The audit's. Since [L21](L21-word-for-known-damage.md) a restart no longer ends the wait of a damaged majority, and the runbook gives `vouch --damaged`. That word brought the pools back within 10 s.

**Fix.** The audit gives that word, and asks as before that dispatch resumes and no accepted target is lost. At first the wait for it was noted as no fault, so the second try of that run broke `1j`. It is noted now, and that has not been run.

**Left.** Meanwhile `status` on the whole node had only a warning, with the advice to wait. The two others had the critical finding.

**Also seen, and open.** While two of three replicas were damaged, the sound node's own status had only a warning that they were still catching up. The damaged nodes gave the critical finding, and its advice.

# A faulty server's replies changed the prompts and seeds at a working one

**Found by.** a model tester of the OpenAI adapter. A server answered with empty content until the run paused. After a change of
the URL and `resume`, all six agents differed from lockstep, unless the coordinator had restarted meanwhile.

**Cause.** The retry of a rejected reply quotes its error and has another seed. The coordinator kept that error through a resume
and any change of the model, and sent it to any URL. So one faulty URL beside a working one changed the results too.

**Fix.** A chain of rejected replies stays at the URL that gave them. It begins again with the plain request at any other URL,
after a resume, and after a change of the model (`dispatch/replychain.go`). A deterministic model would then repeat its five
replies after each resume, so the chain may grow by five more each time.

**Wrong guess.** Counting every reply of a chain against its URL made working URLs look faulty, and paused a run of one agent.
Only the first and the last count.

**Cost.** A step that paused the run pays for its rejected replies again after `resume`. If no other step succeeds meanwhile, it
gets five at each URL.

**Remaining.** A server that gives a few invalid replies because of a fault, and then recovers by itself, cannot be told from a
model that is not deterministic.

**Tests.** `dispatch/replychain_test.go`.

**A regression.** A model tester found that a URL which began to give empty replies paused a crowd beside a working one. Its successes from
before the fault counted as evidence that it worked. Only a call that began after the chain's first reply does now.

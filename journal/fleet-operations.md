# Upgrades, certificates and fleet status

Each of these gave an operator a wrong answer or an outage at cba8f12.

| problem | options | choice |
| --- | --- | --- |
| `pip install --upgrade` kept the old code, since two releases were both 0.1.0. | A version from git tags needs tags and `.git`, and without tags it sorts below 0.1.0. | A static version. A test ties it to the changelog's first heading. |
| `enroll` wrote every default into the nodes' `fleet.toml`, including keys that 8aaee8e refuses. | Omitting defaults would let a later default change a fleet. A key list per release is code for old programs only. | Copy the operator's own table, with the revoked keys and the names of the weights. |
| A renewed certificate locked out the commands, which pin the file on disk. | Reloading on SIGHUP leaves the window between the renewal and the signal. | Two `stat` calls per connection. Unusable files, as in mid-renewal, keep the previous context. |
| `status --fleet` failed for 982 of 2,000 silent nodes with "Too many open files". | The first guess was a leak in uvloop; asyncio's loop failed alike. Counting descriptors showed a peak of twice the task count, since a socket closes one iteration after its task has opened the next. | A third of the descriptor limit as the task count: 0 of 2,000. |
| `status --fleet` called a node healthy whose second task had no model. | A new status field would not cover nodes of earlier releases. | Ask `/v2/health/ready` itself. |
| A power cut raised the report's score curve. | A gap in the line would appear at every background restart. | A node keeps its last score on the page, and the page says how many do. |

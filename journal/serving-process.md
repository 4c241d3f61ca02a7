# A serving process

## Problem

In 0.4.0 a killed node was silent for 6 s or more, most of it PyTorch's import and the first job. Its HTTP thread also rebuilt and checked each
round's model, which gave a training node with 80 labels a p99 of 15 to 39 ms at 1,000 requests/s. A prototype without tokens, TLS or metrics
separated the two causes: preparing the model on another thread gave 3.2 ms, and a process of its own 1.5 ms.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning, or by the prototype's figures.

| question | chosen | rejected |
| --- | --- | --- |
| Which process is the parent? | A supervisor that holds the port and has imported the server, so a new server is one `fork`. | The trainer or the server: systemd and containers end the child with the parent. A server started with `exec`: NumPy and aiohttp take over 0.5 s to import. |
| Where is the model? | In a `memfd`, whose descriptor stays in a socket's queue. A new server reads it with `MSG_PEEK`, even from a paused trainer. | A file on flash in each round. `/dev/shm` would outlive the node and its deletions. |
| What answers a format that no client has sent before, without a trainer? | One general program: float64 inputs, all sensors, masks. It needed NumPy versions of the operators that PyTorch ran inside programs. | A program for each subset and dtype. ONNX Runtime: 170 to 460 us for a row of the MLPs against 35 to 85, and 7 to 14 s for each export. |
| User code that cannot be recorded? | The trainer answers over a socket. | A second PyTorch in the server, for about 300 MiB. |
| The `/v1` routes? | The server passes them to the trainer's aiohttp application. The trainer confirms a connection before it gets the request, so a timeout has changed nothing. | A second port changes the API. |
| Large requests? | PyTorch first, and a program after 0.25 s. | Always a program, which was built first: a pinned model's 200 rows then differed by 9e-6 between two calls. |

## What failed

- **A wrong answer in the module.** The general program assumes that a sensor which is left out equals one that is NaN. Its test found a row that differed by 0.1:
  a mixture's member was dropped if its weight for the request's sensors was 0, although a row with fewer readings gives it the default weight. That is fixed.
- The supervisor first restarted a child after any exit status but 1 and 2. A user's module that exits with 0 at import then looped forever.
- A status request first forced a slow model out without programs after 2 s. Polling would thus have moved predictions to a slow trainer. Only a server thread still does that.
- A request with an id that came before the trainer's first publication got 503 without being kept for feedback. It now waits for that publication.

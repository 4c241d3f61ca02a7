# Bugs since 0.3.0

Of 27 bugs, 27 are fixed and 0 are not. Failures that share a cause count as one. Rank 1 is lost data, a wrong answer, a serious
hole or a crash loop; rank 2 is the rarer or smaller of those; rank 3 is any other broken promise.

| rank | bug | state |
| --- | --- | --- |
| 1 | [A client changes whichever node answers at the address](bug-request-reaches-another-node.md) | fixed |
| 1 | [A failed export destroys the earlier file, and exports are readable by all users](bug-export-overwrites-in-place.md) | fixed |
| 1 | [A null, a repeated parameter or a truncated body widens a deletion](bug-request-widens-deletion.md) | fixed |
| 1 | [A revoked node's token and certificate stay valid after a reissue](bug-reissue-keeps-credentials.md) | fixed |
| 1 | [A time that is not ISO 8601 is misread, and widens a deletion](bug-misread-deletion-time.md) | fixed |
| 1 | [An export or a listing silently leaves samples out](bug-partial-sample-pages.md) | fixed |
| 1 | [CSV rows are shifted, dropped, or made from summaries](bug-csv-rows-misread.md) | fixed |
| 1 | [Commands send a token in clear text, or to another host](bug-token-in-clear-text.md) | fixed |
| 1 | [Requests without a token stop predictions, and small compressed ones count as large](bug-decompression-before-token.md) | fixed |
| 1 | [The API without a token serves web pages' requests](bug-api-accepts-web-pages.md) | fixed |
| 1 | [The client stores masked values as data](bug-client-ignores-masks.md) | fixed |
| 2 | [A cleared inventory cell keeps its value](bug-enroll-keeps-cleared-cells.md) | fixed |
| 2 | [A node that is down turns a report's checks off](bug-absent-nodes-disable-checks.md) | fixed |
| 2 | [A refused relabelling or ingest has applied its first requests](bug-refused-command-applies-a-part.md) | fixed |
| 2 | [A report passes although part of the run was not observed](bug-incomplete-record-passes.md) | fixed |
| 2 | [After a task is removed, a node refuses its own files](bug-archive-with-removed-task.md) | fixed |
| 2 | [An ingest across a slow link always times out](bug-slow-link-ingest.md) | fixed |
| 2 | [Columns x0, y0, z0, ... are stored transposed](bug-point-columns-transposed.md) | fixed |
| 2 | [Ids from Parquet, MATLAB and savetxt are lost or changed](bug-file-ids-changed.md) | fixed |
| 2 | [MATLAB files of one sample, or with complex readings, are misread or refused](bug-matlab-misread.md) | fixed |
| 2 | [Malformed requests flood the log, and can put the token there](bug-malformed-http-in-log.md) | fixed |
| 2 | [The idle timeout closes connections with a request in progress](bug-idle-timeout-closes-requests.md) | fixed |
| 2 | [enroll undoes a revocation](bug-enroll-forgets-revocation.md) | fixed |
| 3 | [An interrupted enroll leaves an empty secret](bug-empty-secret.md) | fixed |
| 3 | [One large response delays all small ones](bug-large-response-blocks-loop.md) | fixed |
| 3 | [The client misshapes a batch with many missing readings](bug-client-misshapes-missing-readings.md) | fixed |
| 3 | [The report page shows figures that were not measured](bug-report-page-misleads.md) | fixed |

# Memory that another process supplies through userfaultfd

A missing page of such a mapping looks untouched, so a clone would read zeros. The fork must be
refused, and only the state during the pause counts.

| Option | Verdict |
|---|---|
| Read the flag `um` from the snapshot's smaps | Used at first. `fork(2)` drops the registration unless the pager asked for fork events. |
| After the pause, read one untouched page of each mapping in the parent, which fails if it is registered | Used at first. It missed a thread that touched or unmapped that page first, inaccessible and shared mappings, and every fork from a clone. |
| Read the parent's smaps in every pause | Exact, but it inspects each resident page: 40 ms per GiB on 4 KiB pages. |
| `UFFDIO_REGISTER` from a new userfaultfd, which gives `EBUSY` | Exact and documented, but it registers the parent's memory whenever it succeeds. |
| **`UFFDIO_COPY` from an unreadable source, on a new userfaultfd of the guest** | Chosen. It changes nothing, and gives `ENOENT` exactly if no userfaultfd is registered. smaps is read only to confirm a hit. |

The kernel does not document that the request accepts another userfaultfd's mapping. The daemon
tests that once on its own memory. If the test fails, or the guest cannot create a userfaultfd, every
pause reads smaps.

In a clone all inherited memory is registered, so the question becomes whose registration it is.
Registering a page again with the pager's own userfaultfd changes nothing if the mode is the same
(`debian-kernel.md`), and gives `EBUSY` for another's.
Two cheaper ideas were wrong. "Ours overlaps an image region" would refuse a mapping that
grew and was then split. Serving the pages through the snapshot is safe only until the other pager
exits, after which the snapshot reads zeros.

A fork event does not name its process, so at first every address space of the clone was asked, and a
descendant's missing pages all counted as unfetched. That was not enough: a nested clone must also know
which anonymous memory stands for a file, or `MADV_DONTNEED` gives it zeros. The agent now maps one page
at a random address, and the address space in which that page can be registered is the guest's.

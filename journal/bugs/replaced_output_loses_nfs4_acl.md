# A replaced output could lose its NFSv4 ACL

Found by a model that compared the code with gnulib's copy of ACLs.

**Cause.** `fchmod` followed the copy of the extended attributes, and many servers reset the ACL at a `chmod`.

**Fix.** The attributes are copied again after it. Setting the mode first, as gnulib does, would for an instant give the owning group the permissions of a POSIX ACL's mask.

**Test.** `OutputPathTest.CopyKeepsAclThatChmodResets`, whose `fchmod` behaves so. No NFS server was tried.

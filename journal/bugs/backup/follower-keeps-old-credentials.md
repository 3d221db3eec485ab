# The follower stopped copying for good after a rotation of credentials

**Found by.** An independent model tester.

**How it showed.** After the file of `--s3-credentials` was replaced and the old key was revoked, the follower only warned. So did the Kubernetes Deployment after the documented renewal of its certificate.

**Cause.** The location was opened once. The container unpacked its secret once, and the kubelet restarts no pod for a changed secret.

**Fix.** The follower reads the file at each interval, unless it is a pipe, and keeps the previous credentials if it is invalid. The container compares its secret every 2 s, and ends the follower when that changes.
The script writes its process id as `${$}`, because the kubelet replaces `$$`.

**Tests.** `credentials_are_reloaded_from_a_file_and_kept_if_it_is_invalid`, `the_followers_container_exits_when_its_secret_is_replaced`. No kubelet has run the manifest.

**Cost.** One read of a small file at each interval, and one restart of the container at each renewal.

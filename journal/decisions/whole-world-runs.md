# The customer's whole world on separate machines

## Questions

On one machine of 32 cores, `customer-slice` has a main number of 33 ms, with the load for each server that the customer has. That leaves
three questions which it cannot answer, because its hosts share one kernel, one disk and a loopback network.

1. Do lazy loading, aligned ticks and the benchmark's control work between hosts at all? None has left loopback.
   Six hosts are the fewest that use routers by default, and four more carry their 1,920 players.
2. Is `customer.toml` valid at 250 ms, and if not, what does a round wait for? A round waits for the slowest host, and a tenth of the
   cluster has predicted 50 ms where the whole had 190 ([real-machines.md](real-machines.md)). So only all 250 servers answer it: 125 hosts of 4 cores, as in the last
   measurement, and 80 load hosts. The same cluster gives the resume after a silent loss, the time at two replicas and the cold restart.
3. Does saving survive a machine and then a zone on half-full disks (`customer-zones.toml`, 63 hosts of 8 cores)? That stopped the last release for good,
   and the fix has run only in the simulator and with a twenty-fifth of the data.

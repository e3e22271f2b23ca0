-- A renewal names the caller's format, so that a process from before an upgrade gets no more leases.
DROP PROCEDURE cleave.renew;

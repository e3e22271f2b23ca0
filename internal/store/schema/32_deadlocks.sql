-- Where routers leave each other their long waits while they reach no coordinator.
CREATE UNLOGGED TABLE cleave.waits (
    router text PRIMARY KEY,
    report bytea NOT NULL,
    at     timestamptz NOT NULL DEFAULT clock_timestamp()
);

-- Waits for a router's backend (see xact.Enlist) just long enough for PostgreSQL to look for a deadlock. A transaction that waits
-- for that backend's in another store thus shows this one the cycle, which PostgreSQL then undoes by reordering a lock's queue.
CREATE FUNCTION cleave.await_backend(process int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF has_parameter_privilege('deadlock_timeout', 'SET') THEN
        PERFORM set_config('deadlock_timeout', '1ms', true);
    END IF;
    PERFORM set_config('lock_timeout', (least(setting::int, 2000) + 5)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout';
    PERFORM pg_advisory_xact_lock((1668052594::bigint << 32 | 4294967295) - process);
    RAISE SQLSTATE 'CL021'; -- which lets go of the lock, and restores the settings
EXCEPTION WHEN SQLSTATE 'CL021' OR lock_not_available OR deadlock_detected THEN
    NULL;
END $$;

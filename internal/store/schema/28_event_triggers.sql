-- cleave's own DDL is no part of the application's schema, so the application's event triggers must not fire for it.
-- They do not in the replica role, which only a superuser may take. These are the ways into that DDL.
CREATE FUNCTION cleave.spare_event_triggers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    entry regprocedure;
BEGIN
    FOR entry IN SELECT oid FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname IN (
        'reconcile', 'refresh_members', 'provide_readers', 'drop_plans', 'follow_ddl', 'relist_stand_ins', 'refresh_stand_ins', 'lift_stand_in',
        'join_group', 'reference_rows', 'replay_ddl')
    LOOP
        EXECUTE format('ALTER FUNCTION %s SET session_replication_role = replica', entry);
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION cleave.spare_event_triggers FROM PUBLIC;

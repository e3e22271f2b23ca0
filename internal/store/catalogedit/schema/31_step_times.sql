-- One UPDATE of a batch's serves several clients, and its AFTER triggers all fire at its end. So it lists the clients' times in
-- cleave.step_times, and a trigger that fires first gives each row's its own. See cleave.set_step_time.

CREATE FUNCTION cleave.next_step_time() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    times pg_catalog.text := pg_catalog.current_setting('cleave.step_times', true);
BEGIN
    IF times OPERATOR(pg_catalog.<>) '' THEN
        times := pg_catalog.concat(pg_catalog.set_config('cleave.now', pg_catalog.split_part(times, ',', 1), true),
            pg_catalog.set_config('cleave.step_times', pg_catalog.substr(times, pg_catalog.strpos(times, ',') OPERATOR(pg_catalog.+) 1), true));
    END IF;
    RETURN NULL;
END $$;

-- Gives a table that trigger, and says whether it fires first. It is internal, so that no dump has it.
CREATE FUNCTION cleave.time_steps(rel regclass) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $$
DECLARE
    added oid;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (rel, '!cleave_time')) THEN
        PERFORM set_config('deadlock_timeout', '10', true), cleave.keep_steps_out();
        PERFORM cleave.run_own_ddl(format('SELECT cleave.add_triggers(%s::oid, %L)', rel::oid,
            'CREATE TRIGGER "!cleave_time" AFTER UPDATE ON cleave.mould FOR EACH ROW EXECUTE FUNCTION cleave.next_step_time()'));
        UPDATE pg_trigger SET tgisinternal = true WHERE (tgrelid, tgname) = (rel, '!cleave_time');
    END IF;
    added := (SELECT oid FROM pg_trigger WHERE (tgrelid, tgname, tgisinternal) = (rel, '!cleave_time', true));
    PERFORM cleave.switch_triggers(ARRAY[added], 'O');
    RETURN added IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = rel AND tgname < '!cleave_time');
END $$;

REVOKE ALL ON FUNCTION cleave.next_step_time, cleave.time_steps FROM PUBLIC;

DROP FUNCTION IF EXISTS cleave.await_signal_for;

-- The next router to need it gives the body again, with its new helper.
DO $$ BEGIN
    IF cleave.has_body('pg_cancel_backend(int)') THEN
        PERFORM cleave.restore_body('pg_cancel_backend(int)');
    END IF;
END $$;

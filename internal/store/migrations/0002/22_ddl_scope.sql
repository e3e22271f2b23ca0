DROP FUNCTION IF EXISTS cleave.exhaust_sequences(), cleave.require_no_cycle(), cleave.follow_sequences(), cleave.require_own_sequences(),
    cleave.seal_materialized_views(), cleave.repairs(regclass), cleave.refresh_members(), cleave.time_readers(), cleave.share_time();
DROP VIEW IF EXISTS cleave.new_draws;

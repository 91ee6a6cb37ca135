-- Each owner's cents for a month, from the manual's rules alone. It reads the latest issue of each day.
with pool as (
  select pool, start::timestamptz as start,
         requested_s = 0 or in_band_s * 100 >= MIN_DELIVERY * requested_s as pays,
         delivered_up_kwh + delivered_down_kwh as energy, shortfall_kwh as penalty,
         scheduled_up_kwh + scheduled_down_kwh as trade
  from read_csv('ROOT/statements/*/*/statement/statement.csv', types = {'start': 'varchar'})),
owner_weight as (
  unpivot (
    select pool, start::timestamptz as start, owner,
           (available_kw_h - unfollowed_kw_h)::double as capacity, (available_kw_h - unfollowed_kw_h)::double as penalty,
           (delivered_up_kwh + delivered_down_kwh)::double as energy, (scheduled_up_kwh + scheduled_down_kwh)::double as trade
    from read_csv('ROOT/statements/*/*/statement/owners.csv', quote = '"', escape = '"', types = {'start': 'varchar', 'owner': 'varchar'}))
  on capacity, penalty, energy, trade into name kind value weight),
revenue as (
  select row_number() over () as line, *, (amount::decimal(18, 2) * 100)::bigint as cents
  from read_csv('ROOT/revenue.csv', all_varchar = true)),
weighted as (
  select line, pool, start, kind, cents, pays,
         case kind when 'capacity' then 1 when 'energy' then energy when 'penalty' then penalty else trade end as weight
  from revenue join pool using (pool) where start >= "from"::timestamptz and start < until::timestamptz),
spread as (
  select *, cents * coalesce(weight / nullif(sum(weight) over by_line, 0), 1 / count(*) over by_line) as exact
  from weighted window by_line as (partition by line)),
quarter as (select pool, start, kind, sum(exact) as cents from spread where pays group by all),
share as (
  select pool, kind, owner, cents * weight / sum(weight) over (partition by pool, start, kind) as exact
  from quarter join owner_weight using (pool, start, kind) where weight > 0),
gross as (select pool, kind, owner, sum(exact) as exact from share group by all),
net as (
  select *, exact * (1 - FEE / 100) as own, round(sum(exact) over (partition by pool, kind))::bigint as divided from gross)
select pool, owner, kind,
       (floor(own) + (row_number() over (partition by pool, kind order by own - floor(own) desc, owner)
                      <= divided - round(divided * FEE::decimal(9, 2) * 0.01) - sum(floor(own)) over (partition by pool, kind))::int)::bigint as cents
from net

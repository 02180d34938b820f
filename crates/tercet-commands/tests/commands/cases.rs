//! At least one case for each data command, separated by `|`.

/// Everyday commands, which must stay on the event loop. `s`, `h`, `l`, `t`, `z`, `x` and `j` are a large
/// string, hash, list, set, sorted set, stream and document.
pub const CHEAP_COMMANDS: &str = "\
    get s|mget s s|getrange s 0 -1|substr s 0 9|strlen s|getbit s 9|setbit s 9 1|setrange s 9 v|\
    bitfield s set u8 #9 1|bitfield_ro s get u8 0|set s v|setex s 9 v|psetex s 9 v|setnx s v|mset z v|\
    msetnx s v|incr s|increx s|decr s|incrby s 1|decrby s 1|del z|unlink h|exists h|touch h|type h|ttl h|pttl h|\
    expire z 9999|expireat z 9999|pexpire z 99999|pexpireat z 99999|persist z|expiretime z|\
    pexpiretime z|memory usage z|object encoding t|object freq t|object idletime t|object refcount t|\
    hget h 1|hmget h 1 2|hexists h 1|hlen h|hstrlen h 1|hset h 1 v|hmset h a v|hsetnx h b v|hdel h 2|\
    hincrby h c 1|hincrbyfloat h d 1|hsetex h ex 999 fields 1 3 v|hgetex h persist fields 1 3|\
    hgetdel h fields 1 4|hexpire h 999 fields 1 5|hpexpire h 99999 fields 1 5|hexpireat h 999 fields 1 5|\
    hpexpireat h 99999 fields 1 5|httl h fields 1 5|hpttl h fields 1 5|hexpiretime h fields 1 5|\
    hpexpiretime h fields 1 5|hpersist h fields 1 5|hrandfield h 10|hscan h 0 count 100|\
    llen l|lindex l 99999|lset l 99999 v|lpush l v|lpushx l v|rpush l v|rpushx l v|lpop l|rpop l 100|\
    blpop l 0|brpop l 0|lmpop 1 l left count 100|blmpop 0 1 l left|lmove l l left right|\
    blmove l l left right 0|rpoplpush l l|brpoplpush l l 0|lrange l 0 99|ltrim l 1 -1|\
    scard t|sismember t 1|smismember t 1 2|sadd t a|srem t 1|smove t small 2|spop t 10|srandmember t 10|\
    sscan t 0|sinter t small|sinterstore t small t|sdiff small t|sintercard 2 t t limit 100|\
    zcard z|zcount z -inf +inf|zlexcount z - +|zscore z 1|zmscore z 1 2|zrank z 99999|zrevrank z 9|\
    zadd z 1 a|zincrby z 1 a|zrem z a|zpopmin z 10|zpopmax z|bzpopmin z 0|bzpopmax z 0|\
    zmpop 1 z min count 10|bzmpop 0 1 z max|zrandmember z 10|zscan z 0|zrange z -10 -1|zrevrange z 0 99|\
    zrangebyscore z -inf +inf limit 99999 10|zrevrangebyscore z 500 400|zrange z 500 400 byscore rev|\
    zrangebylex z - + limit 0 10|zrangestore d z 0 99|zremrangebyrank z 0 99|zremrangebyscore z 0 500|\
    zintercard 2 z t limit 10|geoadd z 1 1 a|geodist z a a|geohash z a|geopos z a|\
    xlen x|xidmprecord x p m 99-1|xadd x idmp p n * f v|xadd x * f v|xadd x maxlen ~ 9 * f v|xadd x maxlen 999999999 * f v|xdel x 50000-1|\
    xrange x - + count 10|xrevrange x + - count 10|xread count 10 streams x 0|xack x g 60000-1|\
    xreadgroup group g c count 10 streams x >|xclaim x g d 0 70000-1|xautoclaim x g d 0 0 count 10|\
    xdelex x ids 1 50001-1|xackdel x g ids 1 50002-1|xnack x g fail ids 1 50003-1|msetex 1 s v|\
    zmovemember z d members 1 777|pfadd p a|pfcount p|pfmerge p p|\
    bitcount s 0 999|bitcount s -9 -1 bit|bitpos s 1 0 999|xpending x g|xpending x g - + 10 c|xinfo stream x|\
    xinfo groups x|xinfo consumers x g|geosearch z frommember a byradius 9 km|georadius z 1 1 9 km|\
    geosearchstore d z fromlonlat 1 1 bybox 9 9 km|georadius_ro z 1 1 9 km|georadiusbymember z a 9 km|\
    georadiusbymember_ro z a 9 km|\
    json.get j $.o.7 l[9]|json.mget j j .o.7|json.resp j .o.7|json.type j|json.objlen j .o|json.arrlen j $.l|\
    json.strlen j .s|json.numincrby j $.o.7 1|json.nummultby j l[9] 2|json.toggle j $.b|json.set j $.o.a []|\
    json.mset j $.o.8 1 j $.l[8] 1|json.merge j $.o.9 {}|json.del j $.o.10|json.forget j l[0]|json.clear j .o.11|\
    json.arrappend j .l 1|json.arrinsert j .l 5 1|json.arrpop j .l 0|json.strappend j .s \"v\"|\
    json.debug memory j .b|json.set j $ 1|json.del j|\
    get e|mget e e e|exists e|ttl e|llen e|sadd e a|append e v|sinter absent e|set e v";

/// The worst cases of the commands that can take long. `o` has one very large element among small
/// ones, `e` has expired fields and a live one, and `w` is a string of 10 KB.
pub const OTHER_COMMANDS: &str = "\
    append s v|setrange d 99999999 v|setbit d 999999999 1|bitfield d set u8 #99999999 1|bitcount s|\
    bitpos s 1|bitop not d s|getdel s|getex s|getset s v|set s v get|delifeq s v|standby apply s 1 a b c|standby get s 1|incrbyfloat s 1|lcs w w|\
    copy z d|rename z d|renamenx z d|dump z|restore d 0 v|sort l|sort_ro small get s get s|sort_ro z alpha|\
    hgetall h|hkeys h|hvals h|hrandfield h 99999999|hscan h 0 count 99999999|hget e 1|hlen e|copy e d|xadd e * f v|\
    sort small by {small}* get {small}* store d|\
    lrange l 0 -1|ltrim l 0 0|lpop l 99999999|lmpop 1 l left count 99999999|blmpop 0 1 l left count 99999999|\
    linsert l before a b|lrem l 0 a|lpos l a|lpop o|lrange o 0 0|lindex o 0|lmove o o left right|lset o 0 v|\
    smembers t|spop t 99999999|srandmember small -9999999|sscan t 0 count 99999999|sunion t small|\
    sunionstore d t|sinter t t|sinterstore d t t|sintercard 2 t t|sintercard 2 t t limit 99999999|\
    sdiff t small|sdiffstore d t small|zrange z 0 -1|zrange z 1 -2 rev|zrevrange z 0 -1|\
    zrangebyscore z 1 99999999 limit 0 -1|zrevrangebyscore z +inf 0|zrangebylex z - [a|\
    zrevrangebylex z + -|zrangestore d z 0 -1|zremrangebyrank z 0 -9|zremrangebyscore z 9 +inf|\
    zremrangebylex z - +|zpopmin z 99999999|zmpop 1 z min count 99999999|zrandmember z 99999999|\
    zscan z 0 count 99999999|zunion 1 z|zunionstore d 1 z|zinter 2 z t|zinterstore d 2 z t|\
    zintercard 1 z|zdiff 2 z small|zdiffstore d 2 z small|geosearch z fromlonlat -180 -85 byradius 999 km|\
    geosearchstore d z fromlonlat -180 -85 byradius 999 km|georadius z -180 -85 999 km|\
    georadius_ro z -180 -85 999 km|georadiusbymember z 9999 999 km|georadiusbymember_ro z 9999 999 km|\
    xrange x 1 99999999|xrevrange x + -|xread streams x 0|xread count 0 streams x 0|\
    xreadgroup group g c streams x 0|xreadgroup group g c claim 0 count 1 streams x >|xreadgroup group count 1 streams x >|xtrim x maxlen 0|\
    xtrim x minid 99999999|xtrim x maxlen ~ 0 limit 0|xadd x maxlen = 1 * f v|xsetid x 9999999999999|xcfgset x idmp-maxsize 9|\
    xautoclaim x g d 0 0 count 9999999|xpending x g - + 99999999|xinfo stream x full count 0|\
    xpending x g idle 99999999 - + 1|bitcount s 1 -2|bitpos s 1 9|xgroup create x new 0|xgroup createconsumer x g new|\
    digest s|set s v ifdeq 0123456789abcdef|delex s ifdeq 0123456789abcdef|zmove z d byscore 0 +inf|\
    lmovem l d left left count 99999999 obo|blmovem l d left left 0 count 99999999 bulk|\
    bzmove z d min 0 count 99999999|xtrim x maxlen ~ 999999 acked|\
    json.get j|json.get j indent v .s|json.mget j j $|json.resp j|json.objkeys j .o|json.arrindex j .l -1|\
    json.debug fields j|json.debug depth j|json.type j $..*|json.numincrby j $.l[*] 1|json.get j $.l[?@<0]|\
    copy j d|dump j|json.arrtrim j .l 0 0|json.del j .o|json.set j .l 1|json.merge j $ {\"o\":null}|json.clear j .o|\
    xgroup setid x g 0|xgroup delconsumer x g c|xgroup destroy x g";
